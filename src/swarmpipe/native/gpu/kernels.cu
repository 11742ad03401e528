/* Every GPU kernel. setup.py compiles this file to PTX, which the driver compiles for the card. */
#include "attention.h"
#include "integer_products.h"
#include "layers.h"
