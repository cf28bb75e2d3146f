"""A job uses only the links that it needs, and outlives a dead one."""
