"""Errors come in time under the job's own heavy and uneven load."""
