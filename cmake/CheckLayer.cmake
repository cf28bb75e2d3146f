# Run as: cmake -D layer=NAME -D allowed=A,B [-D under=PREFIX/] -P CheckLayer.cmake, in the folder
# of the layers. Fails if a file of the layer includes a header of a layer that it may not use.
# With `under`, only the includes that begin so are checked.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";" allowed "landfall,${layer},${allowed}")

file(GLOB_RECURSE files ${layer}/*pp)
foreach(file IN LISTS files)
  file(STRINGS ${file} includes REGEX "^#include \"${under}[^\"]*/")
  foreach(include IN LISTS includes)
    string(REGEX REPLACE "^#include \"${under}([^/]*)/.*" "\\1" used "${include}")
    if(NOT used IN_LIST allowed)
      message(SEND_ERROR "${file}: ${include}\n"
                         "The layer ${layer} may not use ${used}: see the CMakeLists.txt above it.")
    endif()
  endforeach()
endforeach()
