# A GPU with the bits of a CPU
