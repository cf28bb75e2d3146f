/* Gathers the static variables of which each simulated process needs its own, such as the pipe of
   its signals and the path of its notes. The kernel swaps them when another process gets a turn.
   Those that begin at zero are in .bss. Take .data only where needed, since sanitizers fill it. */
SECTIONS {
  .landfall_statics : ALIGN(8) {
    landfall_statics_begin = .;
    *liblandfall_launch.a:signal_queue.cpp.o(.data)
    *liblandfall_launch.a:*(.bss)
    *liblandfall.a:notes.cpp.o(.data .bss)
    *liblandfall.a:held_signal.cpp.o(.data .bss)
    *liblandfall.a:exit_check.cpp.o(.data .bss)
    . = ALIGN(8);
    landfall_statics_end = .;
  }
} INSERT AFTER .data;
