"""Statements and explanations of the credit in a log."""
