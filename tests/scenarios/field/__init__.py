"""Cases from public reports on other messaging layers. Most of them judge speed."""
