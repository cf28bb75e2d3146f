"""Scenarios of real processes under load and faults. docs/scenarios.md describes them."""
