"""A C++ copy of the emulated swarm, for studies that need many long runs. It needs a CPU with AMX or AVX-512 BF16."""
