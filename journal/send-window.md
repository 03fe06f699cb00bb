# A send window in place of a congestion controller
