# A second survey resumed from the first one's checkpoint

**Showed.** In a model-made test, one solver was run on two inputs with one folder. The second job
restored the first one's blocks, and ended with status 0.

**Cause.** The default subject was the program's name.

**Fix.** A folder needs a subject.

**Test.** `second_survey_resumes_the_first.sh`, and the suite `Released` for folders of earlier
releases.

**Tried.** See [What a run may save over](../what-a-run-may-save-over.md).
