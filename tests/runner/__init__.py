"""The runner of all tests. See docs/testing.md."""
