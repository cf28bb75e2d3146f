"""What all scenarios share: networks, processes, jobs and verdicts."""
