# A tool uses up the stage of a launch of one rank (open)

**Found.** By a model-made test of the launcher's fixes. The release does the same.

**Cause.** LANDFALL_SIZE=1 changes nothing there.

**Fix.** None is possible: the tool and the solver have the same variables and the same parent. The manual
says what to unset.

**Test.** gates/lone_tool_enters_job_of_one.sh is expected to fail.

**Cost.** None.
