# Run by CPack before it packs. Folders take the builder's umask, and every user must read a package.
execute_process(COMMAND chmod -R go+rX,go-w "${CPACK_TEMPORARY_DIRECTORY}" COMMAND_ERROR_IS_FATAL ANY)
