"""Spellings of an account's name that differ in case, Unicode form, spaces or invisible characters are one account."""

import re
import unicodedata

MAX_ACCOUNT_LENGTH = 64
# Unicode's Default_Ignorable_Code_Point, which `unicodedata` lacks.
INVISIBLE_PATTERN = re.compile(
    "[\u00ad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f\u202a-\u202e\u2060-\u206f\u3164"
    "\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufff8\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)
SPACE_PATTERN = re.compile(r"[\s\u2800]+")  # with the blank Braille pattern


def clean_account_name(name: str) -> str:
    """Return the spelling that a new account is stored with. It keeps the case, which a payment service may need."""
    return unicodedata.normalize("NFC", SPACE_PATTERN.sub(" ", INVISIBLE_PATTERN.sub("", name)).strip())


def canonicalize_account_name(name: str) -> str:
    """Return what all spellings of name have in common: the compatibility caseless form of Unicode 3.13, D146."""
    if name.isascii():
        return " ".join(name.lower().split())
    folded = unicodedata.normalize("NFD", clean_account_name(name)).casefold()
    return clean_account_name(unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", folded).casefold()))


def find_account_name_rejection(name: str) -> str:
    """Return why no account can have this name, or ""."""
    cleaned = clean_account_name(name)
    if 0 < len(cleaned) <= MAX_ACCOUNT_LENGTH and cleaned.isprintable() and len(name.strip().splitlines()) == 1:
        return ""
    return f"account={name!r} must have 1 to {MAX_ACCOUNT_LENGTH} printable characters"
