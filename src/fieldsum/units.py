"""Conversions. Every quantity's name ends in its unit."""

from typing import Final

HOUR_S: Final = 3600.0
DAY_S: Final = 24 * HOUR_S
YEAR_S: Final = 365.25 * DAY_S
MC_PER_MAH: Final = 3600.0
