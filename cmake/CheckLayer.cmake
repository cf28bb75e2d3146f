# Run as: cmake -D layer=NAME -D allowed=A,B -P CheckLayer.cmake, in src/.
# Fails if a file of the layer includes a header of a layer that it does not link.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";" allowed "landfall,${layer},${allowed}")

file(GLOB_RECURSE files ${layer}/*pp)
foreach(file IN LISTS files)
  file(STRINGS ${file} includes REGEX "^#include \"[^\"]*/")
  foreach(include IN LISTS includes)
    string(REGEX REPLACE "^#include \"([^/]*)/.*" "\\1" used "${include}")
    if(NOT used IN_LIST allowed)
      message(SEND_ERROR "${file}: ${include}\n"
                         "The layer ${layer} does not link ${used} in src/CMakeLists.txt.")
    endif()
  endforeach()
endforeach()
