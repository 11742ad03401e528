"""The passes of a replica, and the exchange of activations and gradients."""
