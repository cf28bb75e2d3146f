# Run at install time, with `docs` set to the source folder and `destination` to the installed one.
# A link that leaves docs/ would be dead there, so it becomes the file's path in the source tree.
file(GLOB_RECURSE pages RELATIVE "${docs}" "${docs}/*.md")
foreach(page IN LISTS pages)
  string(REGEX REPLACE "[^/]+/" "\\\\.\\\\./" up "docs/${page}")
  string(REGEX REPLACE "[^/]+$" "" up "${up}")
  file(READ "${docs}/${page}" text)
  string(REGEX REPLACE "\\[([^]]*)\\]\\(${up}([^)#]*)[^)]*\\)" "\\1 (`\\2` in the source)"
         text "${text}")
  file(WRITE "$ENV{DESTDIR}${destination}/${page}" "${text}")
endforeach()
