"""C extension modules for measured hot spots. setup.py builds them."""
