"""The audits that a replica performs, and the evidence that it keeps."""
