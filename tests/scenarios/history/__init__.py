"""A random mix of every request under random faults, whose whole record is checked."""
