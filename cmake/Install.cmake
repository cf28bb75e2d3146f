# What gets installed: the shared library, its headers and package files, and the command.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

get_property(layers GLOBAL PROPERTY LANDFALL_LAYER_TARGETS)
file(GLOB headers CONFIGURE_DEPENDS include/landfall/*.h include/landfall/*.hpp)
set(exports ${CMAKE_CURRENT_LIST_DIR}/exports.map)

add_library(landfall_shared SHARED)
target_link_libraries(landfall_shared PRIVATE ${layers})
target_link_options(landfall_shared PRIVATE LINKER:--version-script=${exports})
target_compile_features(landfall_shared INTERFACE cxx_std_20)
target_sources(landfall_shared PUBLIC FILE_SET HEADERS BASE_DIRS include FILES ${headers})
# Before 1.0, each minor version may change the binary interface.
set_target_properties(landfall_shared PROPERTIES
  OUTPUT_NAME landfall
  EXPORT_NAME landfall
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LINK_DEPENDS ${exports}
  VERIFY_INTERFACE_HEADER_SETS ON)

install(TARGETS landfall_shared EXPORT landfall-targets FILE_SET HEADERS)
install(DIRECTORY adapters/include/ TYPE INCLUDE)
install(FILES LICENSE TYPE DOC)
install(DIRECTORY docs/ TYPE DOC)
install(CODE "
  set(docs \"${PROJECT_SOURCE_DIR}/docs\")
  cmake_path(APPEND CMAKE_INSTALL_PREFIX \"${CMAKE_INSTALL_DOCDIR}\" OUTPUT_VARIABLE destination)
  include(\"${CMAKE_CURRENT_LIST_DIR}/InstallDocs.cmake\")")
if(LANDFALL_BUILD_TOOLS)
  install(TARGETS landfall_cli)
endif()

# What `cmake --install` needs.
add_custom_target(landfall_installed)
foreach(target landfall_shared landfall_cli landfall-starpu-mpi)
  if(TARGET ${target})
    add_dependencies(landfall_installed ${target})
  endif()
endforeach()
if(TARGET landfall-starpu-mpi)
  install(TARGETS landfall-starpu-mpi COMPONENT starpu-mpi OPTIONAL)
endif()

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/landfall)
# A project that asks for an earlier version still compiles.
write_basic_package_version_file(landfall-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT landfall-targets NAMESPACE landfall:: DESTINATION ${package_dir})
file(RELATIVE_PATH package_to_headers
     ${CMAKE_INSTALL_FULL_LIBDIR}/cmake/landfall ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/landfall-config.cmake.in package/landfall-config.cmake @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/package/landfall-config.cmake
              ${PROJECT_BINARY_DIR}/landfall-config-version.cmake
        DESTINATION ${package_dir})

# Relative paths, so that `cmake --install --prefix` and moving the tree both work.
file(RELATIVE_PATH pc_to_prefix ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_PREFIX})
file(RELATIVE_PATH prefix_to_headers ${CMAKE_INSTALL_PREFIX} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/landfall.pc.in landfall.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/landfall.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Landfall project")
set(CPACK_DEBIAN_UNSPECIFIED_DESCRIPTION "The library, its C++ and C headers, and the landfall command.")
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_LIST_DIR}/OpenPackage.cmake)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION libdevel)
# The library for StarPU-MPI programs is a package of its own, so that Landfall's needs no MPI.
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_NAME landfall)
set(CPACK_DEBIAN_UNSPECIFIED_PACKAGE_DEPENDS iproute2)
set(CPACK_DEBIAN_STARPU-MPI_DESCRIPTION "Moves an unchanged StarPU-MPI program's data over Landfall.")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
include(CPack)
