# Held checks
