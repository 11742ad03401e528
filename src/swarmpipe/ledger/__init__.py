"""Transfers, escrow, prices and payouts. These rules are pure, and runlog/credit.py applies the log to them."""
