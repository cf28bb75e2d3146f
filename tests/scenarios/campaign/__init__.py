"""A job in views on hosts that come and go, whose record is checked against the promises."""
