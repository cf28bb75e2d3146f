"""A model of how much of a week a large job spends on work that it keeps."""
