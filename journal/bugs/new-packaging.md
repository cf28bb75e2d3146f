# Three documented ways of getting Landfall could fail

**Found.** By a model-made test of the operator's tools.

| What failed | Cause | Fix | Check in `tests/install/run` |
|---|---|---|---|
| `find_package` on the Debian package, with `/bin` first in `PATH` | CMake found it through the link `/lib`, and looked for `/include` | If the headers are not where the path leads, the real path is used | `by_debian_package_in_a_merged_usr` |
| Any other user's build, if the package was made under a strict umask | Its folders took that umask | Modes are set before packing | `a_package_is_open_to_all_whatever_the_umask` |
| `FetchContent` in a project with no C++ | The library asked every user for a C++ feature. The C linker also left out the C++ runtime | The feature goes only to users that have C++, and the runtime to those that link as C | `by_fetch_content_from_c` |

**Wrong guesses.** `CMAKE_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS` left the folders closed, and the check
failed on it. Always using the real path would break a prefix whose `lib` is a link to another disk.

**Cost.** None.
