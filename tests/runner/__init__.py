"""The runner of all tests. See docs/internals/testing.md."""
