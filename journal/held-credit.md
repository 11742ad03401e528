# Held credit
