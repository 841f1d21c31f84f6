# Naming the cause of slow queries
