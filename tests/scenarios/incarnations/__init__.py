"""Replacing ranks, and telling a hiccup from a loss."""
