"""An independent check of the five promises. See README.md in this directory."""
