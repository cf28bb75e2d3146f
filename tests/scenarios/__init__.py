"""Scenarios of real processes under load and faults. docs/internals/testing.md describes them."""
