"""Jobs that finish although hosts and ranks are lost."""
