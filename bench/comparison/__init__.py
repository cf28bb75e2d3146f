"""Side-by-side runs of Landfall and its peers."""
