# The installed pages had dead links

**Found.** By a model-made review of the package.

**Cause.** Pages link to source files and to the journal, which are not installed.

**Fix.** When a page is installed, a link that leaves `docs/` becomes the file's path in the source.

**Test.** `the_docs_have_no_dead_links` in `tests/install/run`.

**Cost.** None.
