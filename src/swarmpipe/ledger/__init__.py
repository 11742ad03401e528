"""Statements, explanations and prices of the credit in the log."""
