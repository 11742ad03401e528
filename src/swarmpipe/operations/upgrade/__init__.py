"""`admin upgrade`. No other package knows the formats or the rules of credit of 0.1.0 to 0.5.0."""
