"""Faults under heavy traffic. Every operation is recorded, and checked at the end."""
