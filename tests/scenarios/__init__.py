"""Scenarios of real processes under load and faults. docs/internals/scenarios.md describes them."""
