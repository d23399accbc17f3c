"""Checks hitless's promises from outside. See docs/promises.md."""
