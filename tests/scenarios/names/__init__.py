"""Only processes with one name form a job, and no loss goes unreported."""
