"""What to expect: of a plan (`outlook`), one more query (`admission`), a site (`weaknesses`)."""
