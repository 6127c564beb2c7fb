"""Entry point of the front-end process."""

from splittune.server.frontend.process import main

if __name__ == "__main__":
    main()
